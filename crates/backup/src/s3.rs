//! Reaching a bucket of S3, or of any store with its API. No address is ever contacted but the endpoint that the user names.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};

use crate::transport::Transport;

/// So many quick failures take about three minutes. A slow request is repeated for as long as its signature lasts.
const RETRIES: (usize, Duration) = (30, Duration::from_secs(14 * 60));

/// The first that is set names the store.
pub(crate) const ENDPOINT_VARIABLES: [&str; 2] = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"];

/// The library would otherwise assume Amazon's address, and ask the network for credentials. So both must be given.
pub(crate) fn bucket(
    location: &str,
    variable: impl Fn(&str) -> Option<String>,
) -> Result<Arc<dyn ObjectStore>> {
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let is_name = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
    ensure!(!bucket.is_empty() && bucket.chars().all(is_name), "write it as s3://BUCKET/PREFIX");
    let variable =
        |name| variable(name).map(|value| value.trim().to_owned()).filter(|value| !value.is_empty());
    let needed = |name| variable(name).with_context(|| format!("set {name}"));
    let endpoint = ENDPOINT_VARIABLES.into_iter().find_map(variable);
    let is_url = |text: &String| {
        text.parse().is_ok_and(|it: hyper::Uri| matches!(it.scheme_str(), Some("http" | "https")))
    };
    let endpoint = endpoint
        .filter(is_url)
        .context("set AWS_ENDPOINT_URL to the store's address, such as https://s3.eu-west-1.amazonaws.com")?;
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_http_connector(Transport::new()?)
        .with_retry(RetryConfig {
            max_retries: RETRIES.0,
            retry_timeout: RETRIES.1,
            ..RetryConfig::default()
        })
        .with_endpoint(endpoint)
        .with_access_key_id(needed("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(needed("AWS_SECRET_ACCESS_KEY")?);
    // A bucket with Object Lock demands a checksum. This is how Amazon's own tools are told that a store cannot take one.
    if !variable("AWS_REQUEST_CHECKSUM_CALCULATION")
        .is_some_and(|it| it.eq_ignore_ascii_case("when_required"))
    {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    if let Some(region) = variable("AWS_REGION").or(variable("AWS_DEFAULT_REGION")) {
        builder = builder.with_region(region);
    }
    if let Some(token) = variable("AWS_SESSION_TOKEN") {
        builder = builder.with_token(token);
    }
    Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::sync::mpsc::{Receiver, channel};

    use object_store::{ObjectStoreExt, PutPayload};

    use super::*;

    /// A bucket that gives these answers, and the heads of its requests.
    fn answering(
        answers: &'static [(u16, &str)],
        checksums: &str,
    ) -> Result<(Arc<dyn ObjectStore>, Receiver<String>)> {
        let (listener, (heard, heads)) = (std::net::TcpListener::bind("127.0.0.1:0")?, channel());
        let endpoint = format!("http://{}", listener.local_addr()?);
        std::thread::spawn(move || {
            for (status, body) in answers {
                let (mut client, length) = (listener.accept().unwrap().0, body.len());
                _ = heard.send(
                    BufReader::new(&client)
                        .lines()
                        .map(Result::unwrap)
                        .take_while(|it| !it.is_empty())
                        .collect(),
                );
                let headers = format!("ETag: 1\r\nConnection: close\r\nContent-Length: {length}");
                write!(client, "HTTP/1.1 {status} -\r\n{headers}\r\n\r\n{body}").unwrap();
            }
        });
        let variable = |name: &str| match name {
            "AWS_REQUEST_CHECKSUM_CALCULATION" => checksums,
            _ if name.contains("ENDPOINT") => &endpoint,
            _ => "a",
        };
        Ok((bucket("bucket", |name| Some(variable(name).into()))?, heads))
    }

    #[tokio::test]
    async fn an_upload_for_which_the_store_has_waited_too_long_is_repeated() -> Result<()> {
        let (store, _) = answering(&[(400, "<Error><Code>RequestTimeout</Code></Error>"), (200, "")], "")?;
        store.put(&"name".into(), PutPayload::new()).await?;
        Ok(())
    }

    #[tokio::test]
    async fn an_upload_has_the_checksum_that_a_locked_bucket_demands_unless_that_is_turned_off() -> Result<()>
    {
        for (checksums, has_one) in [("", true), ("when_required", false)] {
            let (store, heads) = answering(&[(200, "")], checksums)?;
            store.put(&"name".into(), PutPayload::new()).await?;
            assert_eq!(heads.recv()?.contains("x-amz-checksum-sha256: "), has_one);
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_listing_that_is_cut_and_cannot_be_continued_is_refused() -> Result<()> {
        const CUT: &str =
            "<ListBucketResult><IsTruncated>true</IsTruncated><NextMarker>a</NextMarker></ListBucketResult>";
        let error = answering(&[(200, CUT)], "")?.0.list_with_delimiter(None).await.unwrap_err();
        assert!(error.to_string().contains("ListObjectsV2"), "{error}");
        Ok(())
    }

    #[test]
    fn a_bucket_is_not_opened_without_an_endpoint_and_credentials() {
        let all = [
            ("AWS_ENDPOINT_URL", "http://127.0.0.1:1"),
            ("AWS_ACCESS_KEY_ID", "a"),
            ("AWS_SECRET_ACCESS_KEY", "b"),
        ];
        let without = |lacking: &str| {
            bucket("bucket/a", |name| {
                all.iter().find(|it| it.0 == name && name != lacking).map(|it| it.1.to_owned())
            })
        };
        assert!(without("").is_ok());
        for (name, _) in all {
            assert!(without(name).unwrap_err().to_string().contains(name));
        }
    }
}
