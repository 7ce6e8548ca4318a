//! Direct access to the store, to place files for registration and to read data files.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};

use super::options::S3Options;
use crate::history::FileRead;

pub const S3_REGION: &str = "us-east-1";

pub struct Store(Box<dyn ObjectStore>);

impl Store {
    pub fn open(location: &str, s3: Option<&S3Options>) -> Result<Self> {
        let Some(bucket_and_prefix) = location.strip_prefix("s3://") else {
            std::fs::create_dir_all(location)?;
            let directory = LocalFileSystem::new_with_prefix(location)?.with_fsync(true);
            return Ok(Self(Box::new(directory)));
        };
        let s3 = s3.context("an s3:// store needs --s3-endpoint and its keys")?;
        let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
        let bucket = AmazonS3Builder::new()
            .with_endpoint(&s3.s3_endpoint)
            .with_allow_http(true)
            .with_region(S3_REGION)
            .with_bucket_name(bucket)
            .with_access_key_id(&s3.s3_access_key)
            .with_secret_access_key(&s3.s3_secret_key)
            .build()?;
        Ok(Self(Box::new(PrefixStore::new(bucket, prefix))))
    }

    pub async fn put_file(&self, path: &str, bytes: Bytes) -> Result<FileRead> {
        let checksum = Some(crc32fast::hash(&bytes));
        self.0.put(&path.into(), bytes.into()).await?;
        Ok(FileRead { path: path.to_owned(), checksum })
    }

    pub async fn read_file(&self, path: &str) -> Result<FileRead> {
        let read_bytes = async { self.0.get(&path.into()).await?.bytes().await };
        let checksum = match read_bytes.await {
            Ok(bytes) => Some(crc32fast::hash(&bytes)),
            Err(object_store::Error::NotFound { .. }) => None,
            Err(error) => return Err(error.into()),
        };
        Ok(FileRead { path: path.to_owned(), checksum })
    }

    pub async fn list_files(&self, directory: &str) -> Result<Vec<String>> {
        let objects = self.0.list(Some(&directory.into()));
        Ok(objects.map_ok(|object| object.location.to_string()).try_collect().await?)
    }
}
