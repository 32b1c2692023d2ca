<!-- Only fetches Jedis: mvn -q dependency:copy-dependencies -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>skein</groupId>
  <artifactId>examples</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>redis.clients</groupId>
      <artifactId>jedis</artifactId>
      <version>8.0.2</version>
    </dependency>
  </dependencies>
</project>
