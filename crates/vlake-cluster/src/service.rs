//! Typed calls over a byte transport.
//!
//! A request is the callee's incarnation in 8 bytes, the service's name and the argument. A response
//! is a `Result`. All is in postcard encoding.

use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use vlake_core::{Error, Result, catch_panic, convert_panic};

use crate::Handler;

/// One kind of call. Postcard has no field names, so a change to either type needs a new name.
///
/// ```
/// const ECHO: vlake_cluster::Service<String, String> = vlake_cluster::Service::new("echo.v1");
/// ```
pub struct Service<Request, Response> {
    pub(crate) name: &'static str,
    signature: PhantomData<fn(Request) -> Response>,
}

impl<Request, Response> Service<Request, Response> {
    pub const fn new(name: &'static str) -> Self {
        Self { name, signature: PhantomData }
    }
}

impl<Request: Serialize, Response: DeserializeOwned> Service<Request, Response> {
    pub(crate) fn encode_request(&self, incarnation: u64, request: &Request) -> Bytes {
        encode(&(incarnation.to_le_bytes(), self.name, request))
    }

    pub(crate) fn decode_response(&self, response: &[u8]) -> Result<Response> {
        decode::<Result<Response>>(self.name, response)?
    }
}

#[derive(Default)]
pub(crate) struct Registry {
    handlers: RwLock<FxHashMap<&'static str, Handler>>,
}

impl Registry {
    pub fn insert<Request, Response, Reply>(
        &self,
        service: &Service<Request, Response>,
        handler: impl Fn(Request) -> Reply + Send + Sync + 'static,
    ) where
        Request: DeserializeOwned,
        Response: Serialize,
        Reply: Future<Output = Result<Response>> + Send + 'static,
    {
        let name = service.name;
        let calls = metrics::counter!("vlake_cluster_calls_total", "service" => name);
        let call_bytes = metrics::counter!("vlake_cluster_call_bytes_total", "service" => name);
        let handler: Handler = Arc::new(move |request| {
            calls.increment(1);
            call_bytes.increment(request.len() as u64);
            match decode(name, &request) {
                // A handler's panic fails its call, as that of a client's request does.
                Ok(request) => match catch_unwind(AssertUnwindSafe(|| handler(request))) {
                    Ok(reply) => catch_panic(reply.map(|response| encode(&response)))
                        .map(|result| result.unwrap_or_else(|error| encode(&Err::<(), _>(error))))
                        .boxed(),
                    Err(payload) => reply_with_error(convert_panic(payload)),
                },
                Err(error) => reply_with_error(error),
            }
        });
        let previous = self.handlers.write().insert(name, handler);
        assert!(previous.is_none(), "service {name} is registered twice");
    }

    pub fn remove<Request, Response>(&self, service: &Service<Request, Response>) {
        self.handlers.write().remove(service.name);
    }

    pub fn dispatch(&self, request: Bytes) -> BoxFuture<'static, Bytes> {
        let Ok((name, argument)) = postcard::take_from_bytes::<&str>(&request) else {
            return reply_with_error(Error::unavailable("request has no service name"));
        };
        let handler = self.handlers.read().get(name).cloned();
        match handler {
            Some(handler) => handler(request.slice_ref(argument)),
            None => reply_with_error(Error::unavailable(format!("node has no service {name:?}"))),
        }
    }

    pub fn clear(&self) {
        // Dropped outside the lock: a handler may own a value whose destructor uses the cluster.
        let handlers = std::mem::take(&mut *self.handlers.write());
        drop(handlers);
    }
}

fn reply_with_error(error: Error) -> BoxFuture<'static, Bytes> {
    future::ready(encode(&Err::<(), _>(error))).boxed()
}

fn encode<T: Serialize>(message: &T) -> Bytes {
    postcard::to_extend(message, Vec::with_capacity(512)).expect("messages serialize").into()
}

/// A peer of another release may send what this one cannot read. The caller then does without it.
fn decode<T: DeserializeOwned>(name: &str, message: &[u8]) -> Result<T> {
    postcard::from_bytes(message).map_err(|error| {
        Error::unavailable(format!("message of service {name} is malformed")).with_source(error)
    })
}
