/** The object store on S3. It is a module of its own, so that only brokers load the AWS SDK. */
package io.rangelog.s3;
