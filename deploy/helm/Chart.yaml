apiVersion: v2
name: tidewater
description: The coordinators and workers of one Tidewater job.
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.27.0-0"
