# The build context is an installation: the unpacked tarball, or tools/distribution/target/flipstore.
FROM eclipse-temurin:25-jdk-noble
RUN apt-get update && apt-get install -y --no-install-recommends curl && rm -rf /var/lib/apt/lists/*
COPY . /opt/flipstore
ENV PATH=/opt/flipstore/bin:$PATH
USER 7400:7400
ENTRYPOINT ["flipstore"]
