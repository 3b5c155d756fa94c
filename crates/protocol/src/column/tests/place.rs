use super::*;

#[test]
fn all_sources_agree_on_one_order_that_holds_everyone_once() {
    let order = |me| scene(me).0.place.gatherers(3, 0).collect::<Vec<_>>();
    let mut all = order(25);
    assert_eq!((&all, &all[..4]), (&order(47), &[3, 13, 4, 14].map(NodeId)[..]));
    all.sort();
    assert!(all.into_iter().eq(NodeId::all(NODES)));
}

#[test]
fn a_random_order_holds_everyone_else_once() {
    for luck in [0, 80, 163, 3_200, 99_991] {
        let mut all: Vec<_> = scene(0).0.place.anyone(luck).collect();
        all.sort();
        assert!(all.into_iter().eq(NodeId::all(NODES).skip(1)));
    }
}
