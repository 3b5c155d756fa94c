use super::super::spending::{Need, Spending};
use super::*;

const SLOT: Duration = Duration::from_secs(4);

fn spent(amount: usize, now: Time) -> Spending {
    let mut spending = Spending::default();
    spending.ceiling = 800;
    spending.advance(now, SLOT);
    spending.spend(amount);
    spending
}

#[test]
fn waves_go_on_when_all_else_has_stopped() {
    let allows = |amount| [Need::Others, Need::Waves].map(|need| spent(amount, at(0)).allows(need));
    assert_eq!([500, 650, 700].map(allows), [[true, true], [false, true], [false, false]]);
}

#[test]
fn what_was_spent_counts_for_a_slot_even_if_the_clock_is_put_back() {
    let mut spending = spent(700, at(60_000));
    let allows = [0, 4000, 4300].map(|now| {
        spending.advance(at(now), SLOT);
        spending.allows(Need::Waves)
    });
    assert_eq!(allows, [false, false, true]);
}
