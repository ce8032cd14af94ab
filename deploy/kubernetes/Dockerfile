# The build context is an installation: the unpacked tarball, or tools/distribution/target/flipstore.
FROM eclipse-temurin:25-jdk-noble
RUN apt-get update && apt-get install -y --no-install-recommends curl && rm -rf /var/lib/apt/lists/*
COPY . /opt/flipstore
# The class archives only shorten each start, so the image also works without them.
RUN bash /opt/flipstore/libexec/prepare-installation.sh || echo "warning: The image has no class archives." >&2
ENV PATH=/opt/flipstore/bin:$PATH
USER 7400:7400
ENTRYPOINT ["flipstore"]
