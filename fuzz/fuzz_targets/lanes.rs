//! Our vector arithmetic gives exactly what blst does. It needs a processor with AVX-512 IFMA to try all of it.
#![no_main]

libfuzzer_sys::fuzz_target!(init: warn_if_idle(), |bytes: &[u8]| {
    #[cfg(target_arch = "x86_64")]
    bls::compare_lanes_with_blst(bytes);
});

fn warn_if_idle() {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512ifma") && std::env::var_os("SEALCAST_BLST_ONLY").is_none() {
        return;
    }
    eprintln!(
        "NOT TRIED: the code for eight lanes does not run here, so this target compares at most that for four"
    );
}
