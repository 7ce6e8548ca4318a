//! The posts of a table, and the rules that keep their commands in order.
//!
//! A post can reach the store at any time after its call has ended. Its commands still cannot follow a write
//! that began after that end, for two reasons that need no clock:
//!
//! 1. A post is for one entry, N+1, and each of its calls has confirmed that entry after entry N was read. So
//!    the writes in the entries up to N began before the call ended.
//! 2. Each of its calls began before entry N was created, as a probe that missed that entry has shown. So the
//!    calls of all posts for N+1 were running at the moment of that creation, and any order of them is valid.
//!
//! A collector may skip any command of a post, also the release of an abandoned write that a later command
//! relies on. So the post names those writes, and the collector repeats its writer's check.
//!
//! The collector's own commands come after the posted ones. The commands' keys make each apply at most once.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, future, stream};
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{FileId, Result, SnapshotId};

use crate::commit::committer::Submission;
use crate::log::Log;
use crate::log::objects::FORMAT_VERSION;
use crate::state::State;
use crate::state::command::StoredCommand;

const POST_FORMAT: Format = Format { name: "post", magic: *b"VLPO", version: FORMAT_VERSION };

/// The most posted commands in one entry.
const MAX_COLLECTED_COUNT: usize = 256;
/// The posts of 64 writers take one round trip.
const READ_CONCURRENCY: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PostKind {
    Commands,
    /// The writer waits, but all its calls began after the last entry was created.
    Waiting,
    /// The writer drops the table, which takes an entry of its own.
    Exclusive,
}

impl PostKind {
    const ALL: [Self; 3] = [Self::Commands, Self::Waiting, Self::Exclusive];

    fn get_extension(self) -> &'static str {
        match self {
            Self::Commands => "commands",
            Self::Waiting => "waiting",
            Self::Exclusive => "exclusive",
        }
    }
}

/// What a listing tells about a post.
#[derive(Clone, Debug)]
pub(crate) struct PostName {
    pub path: Arc<str>,
    /// The post is for the entry after this one.
    pub head_id: SnapshotId,
    /// See [`crate::log::Entry::writer`].
    pub writer: u32,
    pub kind: PostKind,
}

#[derive(Serialize, Deserialize)]
struct Post {
    /// The nonce of the head, which differs in a copy of the table that has diverged.
    parent_nonce: u64,
    abandoned_writes: BTreeSet<FileId>,
    commands: Vec<PostedCommand>,
}

/// The other fields are those of the [`Submission`].
#[derive(Serialize, Deserialize)]
struct PostedCommand {
    first_snapshot: SnapshotId,
    checked_snapshot: SnapshotId,
    is_client_write: bool,
    command: StoredCommand,
}

/// The content of a post.
#[derive(Clone)]
pub(crate) struct PostedBatch {
    pub submissions: Vec<Submission>,
    /// The first files of the pending writes that the client writes among `submissions` must follow.
    pub abandoned_writes: BTreeSet<FileId>,
}

impl Log {
    pub fn create_post_name(&self, head: &State, kind: PostKind) -> PostName {
        let writer = self.objects.writer;
        let random = u64::from(writer) << 32 | self.objects.environment.generate_u64() >> 32;
        let path = head.get_namespace().format_inbox_path(head.id, random, kind.get_extension());
        PostName { path, head_id: head.id, writer, kind }
    }

    /// The caller has checked both rules of this module for the submissions of `batch`.
    pub fn encode_post(head: &State, batch: Option<&PostedBatch>) -> bytes::Bytes {
        let create_command = |submission: &Submission| PostedCommand {
            first_snapshot: submission.first_snapshot,
            checked_snapshot: submission.checked_snapshot,
            is_client_write: submission.is_client_write,
            command: (&submission.command).into(),
        };
        POST_FORMAT.encode_tagged(&Post {
            parent_nonce: head.entry_nonce,
            abandoned_writes: batch.map(|it| it.abandoned_writes.clone()).unwrap_or_default(),
            commands: batch.iter().flat_map(|it| &it.submissions).map(create_command).collect(),
        })
    }

    pub async fn list_posts(&self, head: &State) -> Result<Vec<PostName>> {
        let namespace = head.get_namespace();
        let directory = namespace.get_inbox_directory();
        let objects = self.run_request(&directory, self.objects.store.list_all(&directory)).await?;
        let parse_name = |path: &str| {
            let (head_id, random, extension) = namespace.parse_inbox_path(path)?;
            let kind = PostKind::ALL.into_iter().find(|it| it.get_extension() == extension)?;
            Some(PostName { path: path.into(), head_id, writer: (random >> 32) as u32, kind })
        };
        Ok(objects.iter().filter_map(|object| parse_name(&object.path)).collect())
    }

    /// The batches that `names` hold for the entry after `head`. It skips what it has not read when
    /// `stop` completes, and what is damaged, because each writer posts again until it has an outcome.
    pub async fn collect_batches(
        &self,
        head: &State,
        mut names: Vec<PostName>,
        stop: impl Future<Output = ()>,
    ) -> Vec<PostedBatch> {
        names.retain(|name| name.kind == PostKind::Commands && name.head_id == head.id);
        // Each post gets the same share of a full entry.
        let max_count = MAX_COLLECTED_COUNT / names.len().clamp(1, MAX_COLLECTED_COUNT);
        let reads: Vec<_> = (names.iter().take(MAX_COLLECTED_COUNT))
            .map(|name| self.read_post(head, &name.path, max_count))
            .collect();
        let posts = stream::iter(reads).buffer_unordered(READ_CONCURRENCY).take_until(stop);
        let posts: Vec<_> = posts.collect().await;
        posts.into_iter().flatten().collect()
    }

    async fn read_post(&self, head: &State, path: &str, max_count: usize) -> Option<PostedBatch> {
        let content = self.objects.store.get_if_present(path).await.ok()??;
        let post: Post = POST_FORMAT.decode_tagged(&content).ok()?;
        if post.parent_nonce != head.entry_nonce {
            return None;
        }
        let load_submission = async |posted: PostedCommand| {
            Result::<_>::Ok(Submission {
                table_uuid: head.identity.uuid,
                waiter: Default::default(),
                first_snapshot: posted.first_snapshot,
                checked_snapshot: posted.checked_snapshot,
                is_client_write: posted.is_client_write,
                command: self.load_command(posted.command).await?,
            })
        };
        let loads = post.commands.into_iter().take(max_count).map(load_submission);
        let submissions = future::join_all(loads).await.into_iter().flatten().collect();
        Some(PostedBatch { submissions, abandoned_writes: post.abandoned_writes })
    }
}
