/// What a read of a local file does when its bytes are not in the page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    Blocking,
    /// Starts the disk reads and fails, so that many overlap. The caller repeats it as `Blocking`.
    NonBlocking,
}
