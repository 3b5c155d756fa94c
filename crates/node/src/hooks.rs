//! The powers that only the lab has over a node. `sealcast node` has no way to set them.

use std::sync::Arc;

use futures::future::BoxFuture;

use crate::{Clock, Core, Handle, Stack};

type WrapStrategy = Box<dyn FnMut(Core, &Handle) -> Core + Send>;
type RawFrame = Box<dyn FnMut(&[u8]) -> Option<Vec<u8>> + Send>;
pub(crate) type BeforeReading = Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

/// The default changes nothing.
#[derive(Default)]
pub struct Hooks {
    /// Another core and transport, in place of the grid.
    pub stack: Option<Arc<dyn Stack>>,
    /// Has it play a release that speaks the wire up to this version.
    pub newest_wire: Option<u8>,
    /// Shapes sealed datagrams.
    pub shaper: Option<Box<dyn net::Shaper>>,
    /// A skewed clock.
    pub clock: Clock,
    /// Puts an attacker round the honest core.
    pub wrap_strategy: Option<WrapStrategy>,
    /// Sees each frame, and may give bytes to write in place of it, with no framing.
    pub raw_frame: Option<RawFrame>,
    /// Sees each job that the verifier has checked.
    pub verified: Option<crate::verify::Tap>,
    /// A reply of `aggregates/{slot}` is made, and then waits for this.
    pub before_reading: Option<BeforeReading>,
    /// Scripts, watches and troubles the embedded signer.
    pub signer: crate::signing::Hooks,
    /// Called once the node runs, inside its Tokio runtime.
    pub started: Option<Box<dyn FnOnce(Handle) + Send>>,
    /// Stops the node as SIGTERM does.
    pub shutdown: Option<BoxFuture<'static, ()>>,
}
