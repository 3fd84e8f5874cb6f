# RV14: The back office kept its old certificate

Status: fixed.

Found by: a model's review of release 0.6.0, from reading. A script then showed it.

## How it showed

The old certificate was still served 10 s after a renewal.

## Cause

It was read once.

## Fix

The server uses the web server's `Certificate`, which reads both files every second and takes only a pair that fits.

## Cost

None.

## Test

`BackOfficeGuardsTest.aRenewedCertificateIsTakenUp`.
