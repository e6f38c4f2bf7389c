<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidewater</groupId>
    <artifactId>tidewater-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tidewater-state</artifactId>
  <description>Off-heap state, its files, and the checkpoint stores.</description>

  <dependencies>
    <dependency>
      <groupId>dev.tidewater</groupId>
      <artifactId>tidewater-core</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
