//! Rule 2: the first hop.

mod carrier;
mod fellows;
mod lone;
mod repeats;
mod search;
mod splits;

pub(crate) use self::carrier::Carrier;
pub(crate) use self::fellows::Fellows;
pub(crate) use self::lone::Lones;
pub(crate) use self::repeats::Repeats;
pub(crate) use self::search::Searches;
pub(crate) use self::splits::Splits;
