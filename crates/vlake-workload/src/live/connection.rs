//! A minimal HTTP/1.1 connection. It keeps the load generator's CPU time small beside the server's.

use std::io::{Error, ErrorKind, Result};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// Below the time after which a server closes an idle connection.
const MAX_IDLE_TIME: Duration = Duration::from_secs(10);

pub struct Connection {
    stream: TcpStream,
    buffer: Vec<u8>,
    last_request_time: Instant,
}

impl Connection {
    pub async fn connect(address: &str) -> Result<Self> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Self { stream, buffer: Vec::with_capacity(4096), last_request_time: Instant::now() })
    }

    /// False once the server has closed the connection, as it does when it stops.
    pub fn is_reusable(&self) -> bool {
        let is_open = |error: Error| error.kind() == ErrorKind::WouldBlock;
        self.last_request_time.elapsed() < MAX_IDLE_TIME
            && self.stream.try_read(&mut [0]).is_err_and(is_open)
    }

    /// Returns the status code and the body. `head` ends with the name of the content length
    /// header. After an error the connection is unusable.
    pub async fn send_request(&mut self, head: &str, body: &[u8]) -> Result<(u16, &[u8])> {
        self.last_request_time = Instant::now();
        self.buffer.clear();
        self.buffer.extend_from_slice(head.as_bytes());
        std::io::Write::write_fmt(&mut self.buffer, format_args!("{}\r\n\r\n", body.len()))?;
        self.buffer.extend_from_slice(body);
        self.stream.write_all(&self.buffer).await?;
        self.buffer.clear();
        loop {
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            if let Some((status, body_start)) = parse_response(&self.buffer)? {
                return Ok((status, &self.buffer[body_start..]));
            }
        }
    }
}

/// Returns the status code and the offset of the body, or `None` if the response is incomplete.
fn parse_response(bytes: &[u8]) -> Result<Option<(u16, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(body_start) = response.parse(bytes).map_err(Error::other)?
    else {
        return Ok(None);
    };
    let content_length = (response.headers.iter())
        .find(|header| header.name.eq_ignore_ascii_case("content-length"))
        .and_then(|header| str::from_utf8(header.value).ok()?.parse::<usize>().ok())
        .ok_or_else(|| Error::other("the response has no content-length"))?;
    let is_complete = bytes.len() - body_start >= content_length;
    Ok(response.code.filter(|_| is_complete).map(|status| (status, body_start)))
}
