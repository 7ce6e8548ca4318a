//! The proof that two processes use the same store, and not copies of one.
//!
//! A copy has the secret, the heartbeats and any identifier that the store could hold. So the proof
//! uses only new writes, one in each direction:
//!
//! 1. The initiator puts a challenge under a random name, and sends that name to its peer.
//! 2. The peer finds the challenge in its store, and overwrites it with the response.
//! 3. The initiator reads the response from its own store.
//!
//! A copy that is refreshed continuously can pass step 2 or step 3, but not both.

use bytes::Bytes;
use vlake_core::Result;
use vlake_core::envelope::Format;
use vlake_storage::Store;

pub const PREFIX: &str = "_cluster/proofs";
const FORMAT: Format = Format { name: "store proof", magic: *b"VLPR", version: 1 };

pub struct Challenge {
    pub nonce: u128,
}

impl Challenge {
    pub async fn write(&self, store: &dyn Store) -> Result<()> {
        store.put(&self.get_path(), FORMAT.seal(Vec::new())).await
    }

    /// Writes the response, if `store` holds the challenge.
    pub async fn respond(&self, store: &dyn Store) -> Result<()> {
        match store.head(&self.get_path()).await? {
            Some(_) => store.put(&self.get_path(), self.create_response()).await,
            None => Ok(()),
        }
    }

    pub async fn has_response(&self, store: &dyn Store) -> Result<bool> {
        Ok(store.get_if_present(&self.get_path()).await? == Some(self.create_response()))
    }

    pub async fn remove(&self, store: &dyn Store) -> Result<()> {
        store.delete(&self.get_path()).await
    }

    fn create_response(&self) -> Bytes {
        FORMAT.encode(&self.nonce)
    }

    fn get_path(&self) -> String {
        format!("{PREFIX}/{:032x}", self.nonce)
    }
}
