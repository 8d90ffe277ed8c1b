<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.ldfi</groupId>
    <artifactId>ldfi</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>ldfi-api</artifactId>
  <description>Campaigns in one process, without Raft or gRPC</description>

  <dependencies>
    <dependency>
      <groupId>org.ldfi</groupId>
      <artifactId>ldfi-core</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
