# From the root of the repository: docker build -f deploy/Dockerfile -t tidewater .
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked --bin tidewater && mkdir /data

FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /src/target/release/tidewater /usr/local/bin/tidewater
COPY --from=build --chown=nonroot:nonroot /data /var/lib/tidewater
VOLUME /var/lib/tidewater
# Clients, then the other nodes.
EXPOSE 7400 7401
ENTRYPOINT ["/usr/local/bin/tidewater"]
CMD ["--help"]
