# The operator's program. docs/install.md says how to build and run this image.
FROM rust:1.95-slim-bookworm AS build
WORKDIR /source
COPY . .
# For `sealcast --version`.
ARG SEALCAST_COMMIT
RUN cargo build --release --locked --no-default-features

FROM debian:bookworm-slim
# For beacon nodes that are reached over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/sealcast /usr/local/bin/
RUN install -d -o 10001 -g 10001 -m 700 /var/lib/sealcast
USER 10001:10001
# The signing record must outlive the container.
VOLUME /var/lib/sealcast
WORKDIR /var/lib/sealcast
ENTRYPOINT ["sealcast"]
