apiVersion: v2
name: vlake
description: Similarity search over Parquet files in object storage
type: application
version: 0.1.0
appVersion: 0.5.0-dev
