//! Rule 5: the third hop, and all other answers. `server` has the requests, `budget` says whose turn it is, and `answer`
//! makes sums that fit.

pub(super) mod answer;
pub(super) mod budget;
pub(super) mod server;
