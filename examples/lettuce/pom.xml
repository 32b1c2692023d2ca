<!-- Only fetches Lettuce: mvn -q dependency:copy-dependencies -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>skein</groupId>
  <artifactId>examples</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>io.lettuce</groupId>
      <artifactId>lettuce-core</artifactId>
      <version>7.2.1.RELEASE</version>
    </dependency>
  </dependencies>
</project>
