# From the repository's root: docker build --file deploy/Dockerfile --tag epochkv .
FROM rust:1-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package epochkv

FROM debian:bookworm-slim
RUN useradd --system --uid 7000 --user-group epochkv \
    && install --directory --owner epochkv --group epochkv --mode 700 \
        /var/lib/epochkv /var/lib/epochkv-state /var/lib/epochkv-marker
COPY --from=build /source/target/release/epochkv /usr/local/bin/epochkv
# For `backup s3://...`.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 7000
ENV XDG_STATE_HOME=/var/lib/epochkv-state
EXPOSE 7000 7001 7002 7003 7003/udp
ENTRYPOINT ["epochkv"]
CMD ["node", "--config", "/etc/epochkv/node.toml"]
