# RV11: Uploads had no checksum, and failed ones stayed open

Status: fixed.

Found by: a review of release 0.6.0.

## How it showed

From reading: a bucket with Object Lock refuses an upload without a checksum, and the parts of a failed upload stay billed.

## Cause

The SDK's own checksums were turned off for the stores that lack them, and nothing aborted an upload.

## Fix

Every upload carries `Content-MD5`, and one that fails is aborted. It has been tried only against a stand-in for such a bucket.

## Test

`S3PlaceTest.everyUploadHasAChecksumAndOneThatFailsIsAborted`.

## Cost

One MD5 of each object, in the backup's process.
