# In the repository's root: docker build --file deploy/Dockerfile --tag vlake .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --locked --release --package vlake

FROM debian:bookworm-slim
# The certificates are those of the object store.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -r /var/lib/apt/lists
COPY --from=build /source/target/release/vlake /usr/local/bin/vlake
USER 10001:10001
EXPOSE 7700 8700
ENTRYPOINT ["vlake"]
CMD ["--help"]
