<!-- Only fetches Redisson: mvn -q dependency:copy-dependencies -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>skein</groupId>
  <artifactId>frameworks</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>org.redisson</groupId>
      <artifactId>redisson</artifactId>
      <version>4.8.0</version>
    </dependency>
  </dependencies>
</project>
