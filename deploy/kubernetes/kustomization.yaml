# kubectl apply -k deploy/kubernetes. See docs/containers.md for the secret that must exist first,
# and for `keelson init`, which founds the cluster afterwards.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: keelson
resources: [keelson.yaml]
images:
  # Where you pushed it, with `bin/image --push`.
  - {name: keelson, newName: registry.example.com/keelson, newTag: 0.6.0}
