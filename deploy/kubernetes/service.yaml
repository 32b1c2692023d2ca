# Gives each pod a name that outlasts its address. Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: skein
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: skein }
  ports:
    - { name: client, port: 6379 }
    - { name: peer, port: 6380 }
    - { name: https, port: 6381 }
    - { name: cluster-mode, port: 6382 }
