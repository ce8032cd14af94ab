<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.flipstore</groupId>
    <artifactId>flipstore-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>flipstore-bench</artifactId>
  <description>Data generator, load generator and history checker</description>
  <dependencies>
    <dependency>
      <groupId>io.flipstore</groupId>
      <artifactId>flipstore-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.flipstore</groupId>
      <artifactId>flipstore-builder</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.flipstore</groupId>
      <artifactId>flipstore-local</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>io.flipstore</groupId>
      <artifactId>flipstore-control</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-rng-sampling</artifactId>
      <version>1.7</version>
    </dependency>
  </dependencies>
</project>
